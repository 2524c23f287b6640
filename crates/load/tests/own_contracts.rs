//! A workload's own contracts: artifacts, arguments, genesis and calls.

use alloy_consensus::Transaction as _;
use alloy_primitives::{Address, U256, hex};
use alloy_sol_types::{SolCall, sol};
use flotilla_load::{
    Population, Traffic, Workload,
    contracts::{DEPLOYER, balance_slot, own_address},
    history::{Class, Plan},
    traffic::Generated,
};
use flotilla_machine::{Env, IChains, Machine, MemoryState};
use flotilla_protocol::{
    Chain, ChainIds, Executed, Key, Params, RecordHeader, StateReader, Value, genesis::GenesisState,
};
use serde_json::json;
use std::collections::BTreeSet;

sol! {
    struct Pair { address who; uint16[2] sizes; }
    function every(bool side, int8 delta, uint256 id, uint32 rank, Pair[] pairs, string note, bytes inner, bytes4 tag);
    function inner(address to, uint256 amount);
}

const GOOD: &str = r#"name = "t"
seed = 1
chains = 4
users = 50
[[contract]]
name = "sink"
artifact = "out/Sink.json"
chains = [3]
args = [7350002, "$coin"]
value = "2 ether"
[[contract]]
name = "coin"
artifact = "out/Token.json"
args = [1e24, "$sender", "$sender"]
[[setup]]
contract = "coin"
function = "approve"
args = ["$sink", "$sequence"]
each_user = true
[[setup]]
contract = "coin"
chain = 1
function = "transfer(address to, uint amount)"
args = ["$sink", 5]
[[setup]]
contract = "coin"
function = "approve"
args = ["$coin", 1.05e36]
[[phase]]
seconds = 1
rate = 1000
[[phase.mix]]
kind = "call"
share = 0.6
contract = "sink"
chain = 3
function = "every(bool,int8,uint256,uint32,(address,uint16[2])[],string,bytes,bytes4)"
args = ["$bool", "$uniform(-2,1)", "$sequence", "$zipf(9,1.5)", [["$sender", [1, "0xff"]], ["$coin", [3, 4]]], "$$5",
        { function = "inner(address,uint256)", args = ["$recipient", "1.5 gwei"] }, "0x01020304"]
value = "$uniform(1,9)"
declare = [2]
gas = 300000
[[phase.mix]]
kind = "call"
share = 0.4
contract = "coin"
function = "transfer"
args = ["$recipient", "$uniform(0,1)"]
may_revert = true
"#;

/// Reads a workload beside a token in Hardhat's form, and a sink in Foundry's, which accepts any call.
fn read(text: &str) -> Result<Workload, String> {
    let folder = tempfile::tempdir().unwrap();
    let write = |name: &str, text: String| std::fs::write(folder.path().join(name), text).unwrap();
    std::fs::create_dir(folder.path().join("out")).unwrap();
    let compiled: serde_json::Value =
        serde_json::from_str(include_str!("../../../contracts/tidewater/compiled.json")).unwrap();
    write("out/Token.json", compiled["Token"].to_string());
    write("out/Empty.json", json!({ "abi": [], "bytecode": "0x" }).to_string());

    // The constructor passes its arguments to `open`, stores its library's address, and leaves STOP as the code.
    let (open, library) = (hex::encode(IChains::openCall::SELECTOR), "_".repeat(40));
    let object = format!("0x73{library}5f5563{open}60e01b5f52604060386004395f5f60445f5f61f1075af160016080f3");
    let abi = ["constructor(uint256,address)", &format!("function {}", everyCall::SIGNATURE)];
    let links = json!({ "Coin.sol": { "coin": [{ "start": 1, "length": 20 }] } });
    let abi = alloy_json_abi::JsonAbi::parse(abi).unwrap();
    write(
        "out/Sink.json",
        json!({ "abi": abi, "bytecode": { "object": object, "linkReferences": links } }).to_string(),
    );

    write("w.toml", text.to_owned());
    let workload = Workload::read(&folder.path().join("w.toml"));
    workload.map_err(|error| error.to_string().replace(&format!("{}/", folder.path().display()), ""))
}

fn genesis(population: &Population) -> MemoryState {
    let genesis = population.state(population.genesis(None, &[]).unwrap());
    let mut state = MemoryState::default();
    for chain in population.all_chains().iter() {
        genesis.produce_all(chain, &mut |key, value| state.set(chain, key, value));
    }
    state
}

fn execute(text: &str) -> Vec<(Generated, Executed)> {
    let workload = read(text).unwrap();
    let population = Population::of(&workload, false);
    let (mut state, mut machine) = (genesis(&population), Machine::new());
    let params = Params { chains: population.chains, ..Params::default() };
    let env = Env::new(&params, &RecordHeader::genesis(&params).child(0, 1_800_000_000));
    let traffic = Traffic::new(workload, population).unwrap();
    let run = |generated: Generated| {
        let outcome = machine.execute(&env, &state, &generated.signed.transaction()).unwrap();
        state.commit(&outcome.access);
        (generated, outcome.executed)
    };
    (0..3).flat_map(|lane| traffic.lane(lane, 3)).map(run).collect()
}

fn chain(number: u8) -> Chain {
    Chain::new(number).unwrap()
}

#[test]
fn genesis_links_constructs_opens_proxies_and_makes_the_set_up_calls() {
    let population = Population::of(&read(GOOD).unwrap(), false);
    let stored: Population = serde_json::from_str(&serde_json::to_string(&population).unwrap()).unwrap();
    assert_eq!(stored, population);
    let (state, sink, coin) = (genesis(&stored), own_address("sink"), own_address("coin"));
    let word = |on, address, slot| state.get(chain(on), &Key::Storage(address, slot)).unwrap();
    assert_eq!(word(3, sink, U256::ZERO), Value::word(coin.into_word().into()));
    assert_eq!(word(2, sink, U256::ZERO), Value::Absent);
    assert_eq!(word(4, coin, balance_slot(DEPLOYER)), Value::word(U256::from(10u128.pow(24))));
    assert_eq!(
        [1, 2].map(|on| word(on, coin, balance_slot(sink))),
        [Value::word(U256::from(5)), Value::Absent]
    );
    let last = flotilla_load::population::Users::derive(&population).all[49].address;
    let allowance = flotilla_load::contracts::allowance_slot(last, sink);
    assert_eq!(word(3, coin, allowance), Value::word(U256::from(50)));

    let listed = &population.genesis(None, &[]).unwrap().chain_alloc[&chain(3)];
    assert_eq!(listed[&sink].balance, U256::from(2 * 10u64.pow(18)));
    let proxy = &listed[&flotilla_machine::proxy::proxy_of(chain(2), coin, ChainIds::TEST)];
    assert_eq!(
        (&proxy.code, proxy.nonce.to()),
        (&flotilla_machine::proxy::code(chain(2), coin, ChainIds::TEST), 1u64)
    );
}

#[test]
fn calls_carry_every_kind_of_argument() {
    let (hot, other): (Vec<_>, _) = execute(GOOD).into_iter().partition(|(sent, _)| sent.class == Class::Hot);
    let (mut ids, mut shapes, mut recipients, mut ranks) =
        (Vec::new(), BTreeSet::new(), BTreeSet::new(), [0; 10]);
    for (Generated { id, signed, plan, .. }, executed) in &hot {
        assert!(executed.context.success && *plan == Plan::Succeed);
        assert_eq!((signed.home, signed.gas_limit), (chain(3), 300_000));
        assert_eq!(signed.declared, [chain(2), chain(3)].into_iter().collect());
        let transaction = signed.transaction().envelope;
        assert!((1..=9).contains(&transaction.value().to::<u64>()));
        let call = everyCall::abi_decode_validate(transaction.input()).unwrap();
        let pairs: Vec<(Address, _)> = call.pairs.iter().map(|pair| (pair.who, pair.sizes)).collect();
        assert_eq!(pairs, [(signed.signer, [1, 255]), (own_address("coin"), [3, 4])]);
        assert_eq!((&call.note[..], call.tag.0), ("$5", [1, 2, 3, 4]));
        let inner = innerCall::abi_decode_validate(&call.inner).unwrap();
        assert_eq!(inner.amount, U256::from(1_500_000_000));
        recipients.insert(inner.to);
        shapes.insert((call.side, call.delta));
        ranks[call.rank as usize] += 1;
        ids.push((*id, call.id.to::<usize>()));
    }
    ids.sort_unstable();
    assert!(ids.iter().map(|(_, number)| *number).eq(1..=hot.len()), "lanes share one sequence");
    assert!(
        shapes.into_iter().eq([false, true].into_iter().flat_map(|side| (-2..=1).map(move |by| (side, by))))
    );
    assert!(ranks[0] == 0 && ranks[1] > 2 * ranks[2] && ranks[9] > 0, "{ranks:?}");
    assert_eq!(recipients.len(), 50);

    assert!(other.iter().all(|(sent, _)| (sent.class, sent.plan) == (Class::Other, Plan::MayRevert)));
    let ends: BTreeSet<_> = other.iter().map(|(sent, it)| (sent.signed.home, it.context.success)).collect();
    assert_eq!(ends.len(), 8, "at each home, users without coins can send 0 and cannot send 1");
}

#[test]
fn users_delegate_on_the_contracts_chains_and_can_still_send() {
    let text = GOOD.replace("chains = [3]", "chains = [3]\ndelegate = true");
    let state = genesis(&Population::of(&read(&text).unwrap(), false));
    let code = [&[0xef, 1, 0], own_address("sink").as_slice()].concat();
    let hash = alloy_primitives::keccak256(&code);
    assert_eq!(state.get(chain(3), &Key::Code(hash)), Some(Value::Code(code.into())));
    for (Generated { signed, .. }, _) in execute(&text) {
        let account = state.get(signed.home, &Key::Account(signed.signer));
        let Some(Value::Account(account)) = account else { panic!("{account:?}") };
        assert_eq!(account.code_hash, (signed.home == chain(3)).then_some(hash));
    }
    let twice = read(&text.replace("Token.json\"", "Token.json\"\ndelegate = true")).unwrap_err();
    assert!(twice.starts_with("w.toml: contract[1].delegate: an earlier contract"), "{twice}");
}

#[test]
fn planned_failures_fail_although_the_contract_ignores_its_declared_chain() {
    let results = execute(&GOOD.replace("gas = 300000", "fail_share = 0.3\nundeclared_share = 0.3"));
    let hot = results.iter().filter(|(sent, _)| sent.class == Class::Hot);
    assert!(hot.clone().all(|(sent, executed)| executed.context.success == (sent.plan == Plan::Succeed)));
    assert!(
        [Plan::Fail, Plan::Undeclared].iter().all(|plan| hot.clone().any(|(sent, _)| sent.plan == *plan))
    );
}

#[test]
fn mistakes_name_the_file_the_key_and_the_cause() {
    let cases = [
        ("out/Sink", "out/Gone", "contract[0].artifact: out/Gone.json: No such file"),
        ("out/Sink.json", "w.toml", "contract[0].artifact: w.toml: expected ident at line 1"),
        ("out/Sink.json", "out", "contract[0].artifact: out: it must be a file"),
        ("out/Sink", "out/Empty", "contract[0].artifact: out/Empty.json: `bytecode` is empty"),
        ("name = \"coin\"", "name = \"gold\"", "contract[0].artifact: out/Sink.json: it links to a library"),
        ("name = \"sink\"", "name = \"coin\"", "contract[1].name: an earlier contract has it too"),
        ("name = \"sink\"", "name = \"bool\"", "contract[0].name: $bool has its own meaning"),
        ("chains = [3]", "chains = [3, 5]", "contract[0].chains: 5 is not between 1 and 4"),
        ("7350002, ", "", "contract[0].args: 1 given, 2 expected"),
        ("7350002", "'$uniform(1,2)'", "contract[0].args[0]: $uniform is random"),
        ("1e24", "1.2345678901234567891e24", "contract[1].args[0]: put a number of so many digits in quotes"),
        ("1e24", "0.5", "contract[1].args[0]: \"0.5\" is no uint256"),
        ("\"approve\"", "\"aprove\"", "setup[0].function: the artifact has no function \"aprove\""),
        (
            "uint amount",
            "uint8 amount",
            "setup[1].function: \"transfer(address to, uint8 amount)\" is not among",
        ),
        ("\"$sink\", 5", "\"$sunk\", 5", "setup[1].args[0]: $sunk is neither a contract nor"),
        ("\"$sink\", 5", "\"$sink\", -5", "setup[1].args[1]: \"-5\" is no uint256"),
        ("contract = \"sink\"", "contract = \"book\"", "phase[0].mix[0].contract: no [[contract]] is named"),
        ("chain = 3", "chain = 2", "phase[0].mix[0].chain: sink is not on 2"),
        ("chain = 3", "", "phase[0].mix[0].chain: it is needed, since sink is not on every chain"),
        ("(-2,1)", "(1,-2)", "phase[0].mix[0].args[1]: $uniform(lo,hi) needs lo to be at most hi"),
        ("(-2,1)", "(-2,128)", "phase[0].mix[0].args[1]: \"128\" is no int8"),
        ("(9,1.5)", "(0,1.5)", "phase[0].mix[0].args[3]: $zipf(n,s) needs an n from 1"),
        ("[3, 4]", "[3, 65536]", "phase[0].mix[0].args[4][1][1][1]: \"65536\" is no uint16"),
        ("[3, 4]", "[3]", "phase[0].mix[0].args[4][1][1]: 1 given, 2 expected"),
        ("\"1.5 gwei\"", "'$bool'", "phase[0].mix[0].args[6].args[1]: $bool gives no uint256"),
        ("0x01020304", "0x01", "phase[0].mix[0].args[7]: \"0x01\" is no bytes4"),
        ("declare = [2]", "declare = [5]", "phase[0].mix[0].declare: 5 is not between 1 and 4"),
        ("gas = 300000", "gas = 20000", "phase[0].mix[0].gas: 20000 is not between"),
        ("function = \"transfer\"", "", "phase[0].mix[1].function: a call needs it"),
        ("\"call\"", "\"transfer\"", "phase[0].mix[0].contract: only a call takes it"),
    ];
    for (right, wrong, expected) in cases {
        let message = read(&GOOD.replacen(right, wrong, 1)).unwrap_err();
        assert!(message.starts_with(&format!("w.toml: {expected}")), "{message}");
    }
}

#[test]
fn a_cluster_says_what_it_lacks_and_genesis_says_what_failed() {
    let population = |right, wrong| Population::of(&read(&GOOD.replace(right, wrong)).unwrap(), false);
    let lacks = |population: Population| population.supports(&read(GOOD).unwrap()).unwrap_err().key;
    assert_eq!(lacks(Population::standard(4, 50)), "contract[0].name");
    assert_eq!(lacks(population("1e24", "1e23")), "contract[1].artifact");
    assert_eq!(lacks(population("\"$sink\", 5", "\"$sink\", 6")), "setup");
    assert_eq!(population("users = 50", "users = 600000").validate().unwrap_err().key, "users");
    let failure = population("1e24", "4").genesis(None, &[]).unwrap_err().to_string();
    assert!(
        failure.contains("setup[1], coin.transfer(address,uint256) on chain 1: it reverted"),
        "{failure}"
    );
}

#[test]
fn a_population_without_contracts_is_stored_as_released() {
    let released = json!({ "version": 1, "seed": 1, "chains": 2, "users": 64, "chain_skew": 0.6, "span": 2,
        "pools": [{ "chain": 2, "index": 0, "version": "v2" }], "shares": false, "cold_keys": 1, "uniswap": false });
    assert_eq!(serde_json::to_value(Population::standard(2, 64)).unwrap(), released);
    assert_eq!(serde_json::from_value::<Population>(released).unwrap(), Population::standard(2, 64));
}
