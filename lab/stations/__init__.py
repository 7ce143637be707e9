"""The parts of a run on separate machines, and its judges. See README.md."""
