"""Drives one chain with stock web3.py. Arguments: its URL, a funded key, and the compiled Counter as JSON."""

import asyncio
import json
import sys
from typing import Any

from web3 import AsyncWeb3, Web3, WebSocketProvider
from web3.exceptions import ContractLogicError
from web3.middleware import SignAndSendRawMiddlewareBuilder
from web3.types import TxReceipt


def deploy(w3: Web3, compiled: dict[str, Any]) -> Any:
    sent = w3.eth.contract(**compiled).constructor().transact()
    return w3.eth.contract(address=w3.eth.wait_for_transaction_receipt(sent)["contractAddress"], abi=compiled["abi"])


async def add_while_subscribed(url: str, w3: Web3, counter: Any) -> TxReceipt:
    async with AsyncWeb3(WebSocketProvider(url.replace("http", "ws", 1))) as live:
        await live.eth.subscribe("logs", {"address": counter.address})
        receipt = w3.eth.wait_for_transaction_receipt(counter.functions.add(8).transact())
        event = await asyncio.wait_for(anext(live.socket.process_subscriptions()), timeout=120)
    assert event["result"] == receipt["logs"][0], event
    return receipt


def main(url: str, key: str, compiled: str) -> None:
    w3 = Web3(Web3.HTTPProvider(url))
    account = w3.eth.account.from_key(key)
    w3.middleware_onion.inject(SignAndSendRawMiddlewareBuilder.build(account), layer=0)
    w3.eth.default_account = account.address
    assert w3.is_connected()
    counter = deploy(w3, json.loads(compiled))
    added = counter.events.Added.create_filter(from_block="latest")
    estimate = counter.functions.add(8).estimate_gas()

    receipt = asyncio.run(add_while_subscribed(url, w3, counter))

    assert receipt["status"] == 1 and receipt["gasUsed"] <= estimate
    assert counter.functions.count().call() == 8
    assert [event["args"]["amount"] for event in added.get_new_entries()] == [8]
    assert len(counter.events.Touched.get_logs(from_block=receipt["blockNumber"])) == 1
    with w3.batch_requests() as batch:
        batch.add(w3.eth.get_block(receipt["blockNumber"], full_transactions=True))
        batch.add(w3.eth.get_transaction_count(account.address))
        replies: list[Any] = batch.execute()
    block, nonce = replies
    assert block["transactions"][receipt["transactionIndex"]]["hash"] == receipt["transactionHash"]
    assert nonce == 2
    try:
        counter.functions.add(13).call()
    except ContractLogicError as error:
        assert error.message == "execution reverted: unlucky", error
        print("passed")


if __name__ == "__main__":
    main(*sys.argv[1:])
