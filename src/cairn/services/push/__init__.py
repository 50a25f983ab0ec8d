"""Push rules, and sending notifications to push gateways."""
