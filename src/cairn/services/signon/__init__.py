"""Email addresses, single sign-on and the OAuth 2.0 API."""
