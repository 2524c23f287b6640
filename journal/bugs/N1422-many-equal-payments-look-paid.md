# N1422, N1529: viem counted 37 payments for one

- **Found by:** model testers of wallets and of clients' records.
- **Showed:** of 100 equal sync sends at once, those past the 64th got code 4, and viem fetched the first one's receipt.
- **Cause:** the limit on waiting requests, which bounds the copies of a receipt, was enforced with code 4.
- **Fix:** any number may wait. Those past the 64th look the receipt up, within their client's budget. A batch that has no room gave code 4 too: it now gives -32011 if it never began, keeps a send's error, and sees a send without `resend` through.
- **Cost:** none for a lone send.
- **Test:** "of hundreds of equal calls viem reports one…" in `sends.test.mjs`, and `of_any_number_of_requests_…`.
