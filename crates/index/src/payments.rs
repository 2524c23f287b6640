//! A block's payments, and their table. Stored cursors count them, so which there are, and their order, must never change.

use crate::table::{Columns, Fixed, Row, Sink};
use alloy_primitives::{Address, B256, U256};
use flotilla_gateway::Payment;
use flotilla_machine::{Access, COIN_LOG_ADDRESS, COIN_LOG_TOPIC, Machine};
use flotilla_protocol::{Chain, ChainIds, Entry, Links, Log, Params, RecordHeader};
use flotilla_verifier::{Invalid, Recovery, Witnessed, replay_chain_observed};
use parking_lot::Mutex;
use parquet::errors::{ParquetError, Result};

/// A transaction's frame, and its order in that.
type Place = (u32, (u32, Chain));

/// Watches the replay of one block.
pub struct Collector {
    chain: Chain,
    found: Mutex<Vec<(Place, Vec<Payment>)>>,
}

/// ERC-721's event has a fourth topic. A coin log repeats a payment that the replay shows.
fn token_transfer(
    Log { address, topics, data }: &Log,
) -> Option<(Option<Address>, (Address, Address, U256))> {
    let &[COIN_LOG_TOPIC, from, to] = &topics[..] else { return None };
    let value = U256::from_be_bytes::<32>(data[..].try_into().ok()?);
    (*address != COIN_LOG_ADDRESS)
        .then_some((Some(*address), (Address::from_word(from), Address::from_word(to), value)))
}

impl Collector {
    pub fn new(chain: Chain) -> Self {
        Self { chain, found: Mutex::default() }
    }

    /// A transaction's payments of coin come before those of tokens.
    pub fn observe(&self, frame: u32, entry: &Entry, machine: &Machine) {
        // A failed entry runs nothing, so the machine would show an earlier transaction.
        if !entry.context.success {
            return;
        }
        let all =
            machine.coin_payments().map(|it| (None, it)).chain(entry.logs.iter().filter_map(token_transfer));
        let moves = all.filter(|(_, (from, to, value))| from != to && !value.is_zero());
        let (chain, transaction) = (self.chain, entry.context.hash);
        let payments = Vec::from_iter(moves.zip(0..).map(|((token, (from, to, value)), index)| Payment {
            chain,
            transaction,
            index,
            token,
            from,
            to,
            value,
        }));
        if !payments.is_empty() {
            self.found.lock().push(((frame, entry.order()), payments));
        }
    }

    pub fn finish(self) -> Vec<Payment> {
        let mut found = self.found.into_inner();
        found.sort_unstable_by_key(|(place, _)| *place);
        found.into_iter().flat_map(|(_, payments)| payments).collect()
    }
}

pub fn replay_payments(
    params: &Params,
    header: &RecordHeader,
    witnessed: &Witnessed,
) -> Result<(Links, Vec<Payment>), Invalid> {
    let collector = Collector::new(witnessed.block.chain);
    let observe =
        |frame, entry: &Entry, machine: &Machine, _: &Access| collector.observe(frame, entry, machine);
    let links = replay_chain_observed(params, header, witnessed, Recovery::Lanes, Some(&observe))?;
    Ok((links, collector.finish()))
}

impl Row for Payment {
    const TABLE: &str = "payments";
    const COLUMNS: &str = "
        required int64 chain_id;
        required fixed_len_byte_array(32) transaction_hash;
        required int64 payment_index;
        optional fixed_len_byte_array(20) token;
        required fixed_len_byte_array(20) from_address;
        required fixed_len_byte_array(20) to_address;
        required fixed_len_byte_array(32) value;";

    fn write(rows: &[Self], ids: ChainIds, sink: &mut Sink) -> Result<()> {
        sink.numbers(rows.iter().map(|it| it.chain.id(ids)))?;
        sink.bytes(rows.iter().map(|it| Some(it.transaction)))?;
        sink.numbers(rows.iter().map(|it| it.index.into()))?;
        sink.bytes(rows.iter().map(|it| it.token.map(|token| token.0)))?;
        sink.bytes(rows.iter().map(|it| Some(it.from.0)))?;
        sink.bytes(rows.iter().map(|it| Some(it.to.0)))?;
        sink.bytes(rows.iter().map(|it| Some(B256::from(it.value))))
    }

    fn read(columns: &mut Columns, ids: ChainIds) -> Result<Vec<Self>> {
        let (chains, transactions, indexes) = (columns.numbers()?, columns.bytes()?, columns.numbers()?);
        let [tokens, from, to]: [Vec<Fixed<20>>; 3] = [columns.bytes()?, columns.bytes()?, columns.bytes()?];
        let values: Vec<Fixed<32>> = columns.bytes()?;
        let row = |row: usize| {
            Some(Self {
                chain: Chain::from_id(chains[row], ids)?,
                transaction: transactions[row]?,
                index: indexes[row].try_into().ok()?,
                token: tokens[row].map(Address),
                from: Address(from[row]?),
                to: Address(to[row]?),
                value: values[row]?.into(),
            })
        };
        let rows: Option<_> = (0..chains.len()).map(row).collect();
        rows.ok_or_else(|| ParquetError::General("a row is no payment".into()))
    }
}
