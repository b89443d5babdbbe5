/* Membership::tell_ahead_of_the_paused(), for epoch.pml: an agent that stays tells a list of exits
 * while too few have reported to decide. Among three agents, it has heard only itself.
 *
 * A message can lie unread in a paused agent's kernel. Both the teller and a leader go on only once
 * the other's kernel has their word, and both read what has come before they do. So one of the two
 * hears of the other. Only a reset, or a pause between the reading and the going on, can undo that.
 * The teller then gives up its place, as any agent does that a decision contradicts. */

/* Those whose kernels have a proposal, and those whose announcements all kernels have. */
byte have_a_proposal, announced;
byte announcement_of[N];

/* Membership::pursue() does without a vote only once Mesh::is_paused() says that the kernel has
 * taken the proposal. */
inline wait_for_the_kernels() {
#if defined(EXITS) && !defined(BUG_LEADER_DOES_NOT_WAIT)
  have_a_proposal = have_a_proposal | can_hear(staying)
#else
  skip
#endif
}

#ifdef BUG_TOLD_DURING_A_BALLOT
#define knows_of_no_ballot true
#else
#define knows_of_no_ballot (promised_here == 0 && !HAS(have_a_proposal, _pid))
#endif
#define may_tell_early (is_undecided && self.told == 0 && knows_of_no_ballot && named == 0 && \
    HAS(exited, _pid) && may_judge(BIT(_pid), staying) && (announced & ~BIT(_pid)) == 0)

/* Findings::precedent(): the list and the outcome are the announcer's, and the names are new. */
#define is_precedent(agent, reports) (HAS(announced & staying, agent) && \
    (((reports) & report_done) == 0 || (announcement_of[agent] & IS_DONE)))
#define adopt(agent, reports, otherwise) \
    (is_precedent(agent, reports) -> announcement_of[agent] | named : otherwise)
#ifdef BUG_ANNOUNCEMENT_IGNORED
#define precedent_or(reports, own) (own)
#else
#define precedent_or(reports, own) adopt(0, reports, adopt(1, reports, adopt(2, reports, own)))
#endif

#ifdef BUG_TOLD_UNANNOUNCED
#define steps_of_early_news \
  :: d_step { may_tell_early -> self.told = ruling_from(BIT(_pid)); tell_process() }
#else
#define steps_of_early_news \
  :: d_step { may_tell_early && !HAS(announced, _pid) -> \
       announced = announced | BIT(_pid); announcement_of[_pid] = ruling_from(BIT(_pid)) } \
  :: d_step { may_tell_early && HAS(announced, _pid) -> \
       self.told = announcement_of[_pid]; tell_process() }
#endif
