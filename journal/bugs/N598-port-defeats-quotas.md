# N598: a port in `X-Forwarded-For` defeated quotas

**Found by** a model that checked the code's assumptions against proxies' manuals. One address got 600 reads where about 50 were allowed.

**Cause.** `address:port` did not parse as an address, so it counted as an API key, which differed for each connection.

**Fix.** A port and brackets are ignored. A proxy that puts its own address last must set another header, as the manual says.

**Test.** `a_client_is_the_last_item_of_the_configured_header_or_else_its_address`.

**Cost.** None.
