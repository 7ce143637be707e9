"""./dev demo."""
