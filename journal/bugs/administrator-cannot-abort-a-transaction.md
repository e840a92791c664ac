# An administrator could not abort another user's transaction

**Found by** a test of Kafka's protocol and its clients.

**How it showed.** A user with `--admin '*'` got `TRANSACTIONAL_ID_AUTHORIZATION_FAILED` for the `InitProducerId` that `forceTerminateTransaction` sends.

**Cause.** Only an id's first user could register it.

**Fix.** A user with the admin right on the id registers it in its owner's name, so the id keeps its owner. From format 23 on, an id that an administrator has fenced before any transaction goes to the next user who asks for it.

**Tests.** The case, and `an_administrator_can_fence_any_transactional_id_and_does_not_become_its_owner`.
