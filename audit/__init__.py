"""A black-box audit of Tagline, written from its documents alone. See README.md."""
