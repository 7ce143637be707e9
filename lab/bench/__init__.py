"""The scenario runner; see lab/scenarios/README.md."""
