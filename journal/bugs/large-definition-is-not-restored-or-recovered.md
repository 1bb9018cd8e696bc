# A VM with a large definition could not be restored or recovered

**Who found it.** A tester, a model, with VMs at the documented limits on disks, bases and paths.

**How it showed.** `backup restore` uploaded 32 images, and then failed on the limit of 16 KiB for a body. And a last copy never ran: each recovery
failed with "EOF while parsing a string at line 1 column 65536".

**Cause.** Definitions were limited by counts, and grew by changes. A create's body, and the read of a recovery's claim, were limited in bytes.

**Fix.** A definition has at most 96 KiB where it enters: at a create, and at a change that makes it larger. That leaves room in the one
argument of 128 KiB in which a supervisor gets it. Bodies with a definition may have twice that, and a claim is read whole.
A restore checks the size before it uploads anything.

**Tests.** Both in `vm_definitions.rs`.
