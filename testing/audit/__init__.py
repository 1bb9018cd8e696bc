"""A check of Stillpoint's promises that knows only its documents and its public behaviour."""
