"""Each checker takes a history.History and yields one message per violation."""
