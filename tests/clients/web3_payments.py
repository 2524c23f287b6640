"""Makes equal payments of 1 wei at once with stock web3.py, and prints how many it saw succeed.

Arguments: a chain's URL, a funded key, the payee and the number of payments.
"""

import sys
from concurrent.futures import ThreadPoolExecutor

from web3 import Web3
from web3.exceptions import Web3RPCError
from web3.middleware import SignAndSendRawMiddlewareBuilder
from web3.types import Wei


def main(url: str, key: str, payee: str, count: str) -> None:
    w3 = Web3(Web3.HTTPProvider(url))
    account = w3.eth.account.from_key(key)
    w3.middleware_onion.inject(SignAndSendRawMiddlewareBuilder.build(account), layer=0)

    def pay(_: int) -> int:
        try:
            sent = w3.eth.send_transaction({"from": account.address, "to": payee, "value": Wei(1)})
        except Web3RPCError:
            return 0
        return w3.eth.wait_for_transaction_receipt(sent)["status"]

    with ThreadPoolExecutor(int(count)) as threads:
        print(sum(threads.map(pay, range(int(count)))))


if __name__ == "__main__":
    main(*sys.argv[1:])
