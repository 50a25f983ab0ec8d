"""The routes and web pages of email, single sign-on and the OAuth 2.0 API."""
