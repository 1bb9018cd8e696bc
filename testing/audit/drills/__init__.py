"""The scripted part of a run: it sets up each situation, so that no promise depends on luck."""
