# A restore by root made a folder that the service could not write

- **Found by** reading, and by an independent model tester of the operator's tools. Under systemd every node then exited with "Permission denied".
- **Fix.** Run as root, `restore` gives the files to the owner of the empty data folder, or else of `node.toml`.
- **Test.** `whole_backups::a_restore_by_root_leaves_the_files_to_the_nodes_user`.
