//! What a transaction offers for gas, and when it offers more. There is no I/O here.

use alloy_consensus::TxEip1559;

/// By default geth refuses a transaction that offers more for all its gas.
const FEE_CAP: u128 = 1_000_000_000_000_000_000;

/// What a node suggests.
#[derive(Clone, Copy)]
pub(crate) struct Market {
    /// The base fee and the tip.
    pub price: u128,
    pub tip: u128,
}

/// How a transaction that is not mined has fared.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Wait {
    Short,
    Long,
    /// For long, and the pool keeps another with its nonce that should give way.
    Blocked,
}

impl Market {
    pub fn offer(self, tx: TxEip1559) -> TxEip1559 {
        let capped = FEE_CAP / u128::from(tx.gas_limit.max(1));
        let max_fee_per_gas =
            self.price.saturating_mul(3).min(capped).max(self.price).max(tx.max_fee_per_gas);
        let max_priority_fee_per_gas = self.tip.max(tx.max_priority_fee_per_gas).min(max_fee_per_gas);
        TxEip1559 { max_fee_per_gas, max_priority_fee_per_gas, ..tx }
    }

    /// A version for a transaction that no pool holds, if the market has fallen far since it was signed.
    pub fn underbid(self, tx: &TxEip1559) -> Option<TxEip1559> {
        let fresh = self.offer(TxEip1559 { max_fee_per_gas: 0, max_priority_fee_per_gas: 0, ..tx.clone() });
        (fresh.max_fee_per_gas < tx.max_fee_per_gas - tx.max_fee_per_gas / 4).then_some(fresh)
    }

    /// A version that replaces this one, if its fees are what holds it up. Waiting alone raises nothing.
    pub fn outbid(self, tx: &TxEip1559, wait: Wait) -> Option<TxEip1559> {
        let (most, tip) = (tx.max_fee_per_gas, tx.max_priority_fee_per_gas);
        let needed_tip = match wait {
            Wait::Short => 0,
            Wait::Long => self.tip.min(self.price),
            Wait::Blocked => self.price.saturating_mul(2),
        };
        // Nodes want both fees raised by a tenth.
        let [max_fee_per_gas, max_priority_fee_per_gas] =
            [most, tip].map(|fee| fee.saturating_add(fee / 8 + 1));
        (self.price > most || needed_tip > tip)
            .then(|| self.offer(TxEip1559 { max_fee_per_gas, max_priority_fee_per_gas, ..tx.clone() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::iter::successors;

    const CALM: Market = Market { price: 100, tip: 10 };

    /// The fees of each replacement for what was offered in a calm market.
    fn bids(market: Market, wait: Wait) -> Vec<(u128, u128)> {
        let versions = successors(Some(CALM.offer(TxEip1559::default())), |tx| market.outbid(tx, wait));
        versions.skip(1).take(100).map(|tx| (tx.max_fee_per_gas, tx.max_priority_fee_per_gas)).collect()
    }

    #[test]
    fn fees_follow_the_market_and_no_further() {
        assert_eq!(bids(CALM, Wait::Long), []);
        assert_eq!(bids(Market { price: 400, ..CALM }, Wait::Short), [(1200, 12)]);
        assert_eq!(bids(Market { tip: 50, ..CALM }, Wait::Short), []);
        assert_eq!(bids(Market { tip: 50, ..CALM }, Wait::Long), [(338, 50)]);
    }

    #[test]
    fn a_refused_offer_falls_with_the_market() {
        let high = Market { price: 1 << 30, tip: 500 }.offer(TxEip1559::default());
        let low = CALM.underbid(&high).unwrap();
        assert_eq!((low.max_fee_per_gas, low.max_priority_fee_per_gas), (300, 10));
        assert_eq!(CALM.underbid(&low), None);
    }

    #[test]
    fn a_large_transaction_stays_under_the_cap_while_the_price_allows() {
        let (large, gwei) = (TxEip1559 { gas_limit: 8_000_000, ..TxEip1559::default() }, 1_000_000_000);
        let fee = |price| Market { price: price * gwei, tip: gwei }.offer(large.clone()).max_fee_per_gas;
        assert_eq!([fee(10), fee(100), fee(200)], [30 * gwei, 125 * gwei, 200 * gwei]);
    }

    #[test]
    fn a_contest_for_a_nonce_ends_near_twice_the_price() {
        let (_, tip) = bids(CALM, Wait::Blocked).pop().unwrap();
        assert!((200..=225).contains(&tip), "{tip}");
    }
}
