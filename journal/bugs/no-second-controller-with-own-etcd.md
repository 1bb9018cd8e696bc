# No second controller with an etcd of one's own

Found by the tester of the operator's tools, a model. After the documented steps, `add controller` failed with
"ca-key.pem does not belong to ca.pem".

**Cause.** It always loaded an authority for etcd, to issue a new certificate.

**Fix.** If that folder holds no authority, the client's three files are copied. `add etcd-member` refuses, and says
why.

**Test.** `joining::a_new_controller_gets_the_operators_own_files_for_etcd` among the setup tests.

**Cost.** The controllers share one client certificate until the operator replaces it.
