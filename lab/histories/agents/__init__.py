"""The history of agents, VMMs and operators."""
