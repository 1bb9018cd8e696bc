# The schema omitted two fields of a refusal

**Found by** the tester of the clients, a model.

**How it showed.** Every refusal has `title` and `status`. `Problem` in the OpenAPI document had neither.

**Cause.** The server adds them to the type from which the schema is made.

**Fix.** The document adds them too.

**Test.** `it_has_the_fields_that_the_server_adds_to_a_refusal`.
