# Every local account could read a secured node's records and password hashes

**How it showed.** In the case `secured-folder-is-open-to-all`, with the usual umask, the files of `tagline up --secure` could be read by anyone.

**Cause.** Folders and files were made with the default modes. Only the systemd unit closed the folder.

**Fix.** A node with `--tls` sets its folder's mode to 0700 at each start, once it knows the folder for its own. So a cluster that is secured later is covered too. A worker's cache is a file without a name.

**Test.** `a_secured_nodes_folder_is_closed_to_other_accounts`, in `crates/tagline/tests/security/command_line.rs`.

**Cost.** A backup of a secured node must be made as the node's own account or as root, and that account must own the folder.
