# The Kerberos files left a DataNode's web port open

**Found by** a model, by reading. The port served logs, configuration and metrics over plain HTTP to any host.

**Cause.** The files let a secure DataNode start without HTTPS, whose keystores qjfs does not generate, and kept the default address.

**Fix.** They bind the port to loopback. **Test:** `HadoopSettingsTest`.
