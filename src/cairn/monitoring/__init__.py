"""What operators see of a running cluster: status, metrics and the dashboard's figures."""
