"""Records what clients send and get back while real nodes fail, and judges that. See README.md."""
