# N1319: on a versioned bucket, pruning adds bytes

- **Found by:** a model tester of what outside services really do, from S3's documentation.
- **Cause:** a delete there only adds a marker, and `prune` copies each object before it deletes it.
- **Outcome:** the manual names the lifecycle rule that expires old versions. Deleting versions would need a wider right, and would defeat the protection that the operator asked the store for. No test shows it, since no local server here keeps versions.
