//! Runs one call frame to its end, and makes its failure reach every chain.

use super::{Invalid, Network, abi::IChains, journal::Mark};
use alloy_primitives::{Bytes, U256};
use alloy_sol_types::SolError;
use flotilla_protocol::{Chain, ChainIds, ChainSet};
use revm::{
    context::JournalTr,
    context_interface::{journaled_state::JournalCheckpoint, local::OutFrame},
    handler::{EthFrame, FrameResult, ItemOrResult},
    interpreter::{FrameInput, InstructionResult, InterpreterAction, interpreter_action::FrameInit},
};

const INFALLIBLE: &str = "the state is all in memory";

pub struct Snapshot {
    chains: Vec<(Chain, JournalCheckpoint)>,
    journal: Mark,
}

impl Network {
    pub(super) fn snapshot(&mut self, chains: ChainSet) -> Snapshot {
        let chains = chains.iter().map(|chain| (chain, self.context(chain).journaled_state.checkpoint()));
        Snapshot { chains: chains.collect(), journal: self.journal.borrow().mark() }
    }

    pub(super) fn restore(&mut self, snapshot: Snapshot) {
        for (chain, checkpoint) in snapshot.chains {
            self.context(chain).journaled_state.checkpoint_revert(checkpoint);
        }
        self.journal.borrow_mut().roll_back(snapshot.journal);
    }

    pub(super) fn run_frame(&mut self, chain: Chain, init: FrameInit) -> FrameResult {
        if let FrameInput::Call(call) = &init.frame_input
            && let Some(native) = self.native_target(chain, call)
        {
            return FrameResult::Call(self.run_native(chain, native, call, init.depth));
        }
        // The frame's own chain is left to revm, which knows that a failed CREATE keeps its nonce.
        let others = self.snapshot(self.declared.difference(ChainSet::only(chain)));
        let mut frame = self.spare_frames.pop().unwrap_or_default();
        let result = self.interpret(chain, &mut frame, init).expect(INFALLIBLE);
        self.spare_frames.push(frame);
        if !result.instruction_result().is_ok() {
            self.restore(others);
        }
        result
    }

    fn interpret(
        &mut self,
        chain: Chain,
        frame: &mut EthFrame,
        init: FrameInit,
    ) -> Result<FrameResult, Invalid> {
        let evm = &mut self.chains[chain.index()];
        let started =
            EthFrame::init_with_context(OutFrame::new_init(frame), &mut evm.ctx, &mut evm.precompiles, init)?;
        if let ItemOrResult::Result(result) = started {
            return Ok(result);
        }
        loop {
            let (evm, interpreter) = (&mut self.chains[chain.index()], &mut frame.interpreter);
            let action = match self.undeclared {
                Some(far) => InterpreterAction::new_return(
                    InstructionResult::Revert,
                    undeclared(far, self.params.chain_ids),
                    interpreter.gas,
                ),
                None => interpreter.run_plain(
                    evm.instruction.instruction_table(),
                    evm.instruction.gas_table(),
                    &mut evm.ctx,
                ),
            };
            match frame.process_next_action::<_, Invalid>(&mut evm.ctx, action)? {
                ItemOrResult::Result(result) => return Ok(result),
                ItemOrResult::Item(callee) => {
                    let result = self.run_frame(chain, callee);
                    frame.return_result::<_, Invalid>(self.context(chain), result)?;
                }
            }
        }
    }
}

pub fn undeclared(chain: Chain, ids: ChainIds) -> Bytes {
    IChains::UndeclaredChain { chainId: U256::from(chain.id(ids)) }.abi_encode().into()
}
