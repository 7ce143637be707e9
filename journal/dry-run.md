# The dry run

On huge pages the kernel reports dirt for each page, while the mover sends only the blocks that changed.
So a dry run samples blocks, and plays the real switchover policy against the curve that it finds.
`./dev trial dry-run` compares its predictions with real runs.
