openapi: 3.1.0
info:
  title: meshlock signer API
  version: "1"
  description: |
    Lets the holder of a permit issue join tokens, revoke, suspend and resume machines, and read the log. No operation approves a proposal.
    Every request is safe to repeat. Within version 1, answers may gain fields and events may gain kinds.
servers:
  - url: https://{signer}
    variables:
      signer: {default: "signer1.example.com:7414"}
security:
  - permit: []

paths:
  /v1/openapi.yaml:
    get:
      operationId: getSpecification
      summary: Read this document.
      responses:
        "200":
          description: The document.
          content: {application/yaml: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/permit:
    get:
      operationId: showPermit
      summary: Show the caller's own permit.
      responses:
        "200":
          description: The permit.
          content: {application/json: {schema: {$ref: "#/components/schemas/Permit"}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/tokens:
    get:
      operationId: listTokens
      summary: List the tokens that still work, in the order of their IDs. Without the scope read, those are only the ones that the permit fetched.
      security: [{permit: [read]}, {permit: [tokens]}]
      parameters:
        - {name: owner, in: query, schema: {type: string}}
        - {name: all, in: query, description: "Also list those that have ended.", schema: {type: boolean}}
        - {name: after, in: query, description: "The last page's `next`.", schema: {$ref: "#/components/schemas/Key"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - $ref: "#/components/parameters/local"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One page, with no secrets.
          content:
            application/json:
              schema:
                type: object
                required: [tokens]
                properties:
                  tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
                  next: {$ref: "#/components/schemas/Key"}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: issueToken
      summary: Issue a join token. This needs a quorum of signers.
      security: [{permit: [tokens]}]
      parameters:
        - name: Idempotency-Key
          in: header
          required: true
          description: A request with the same key gets the same token, and spends no more of the daily count.
          schema: {type: string, minLength: 1, maxLength: 200}
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                depot: {type: string, description: "The only depot that it admits to. A permit for several depots must name one."}
                owner: {type: string, description: "Whose its machines are, in at most 100 bytes. Every member can read it in the log."}
                uses: {type: integer, minimum: 1, default: 1}
                lifetime_seconds: {type: integer, minimum: 0, description: "The default is the longest that the permit allows."}
                member_for_seconds: {type: integer, minimum: 0, description: "Each of its machines is revoked this long after it has joined."}
                ephemeral_seconds: {type: integer, minimum: 0, description: "Its machines leave when they stop, and end after this much silence, which is at least 10."}
      responses:
        "200":
          description: The token, which the log has.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/tokens/{id}:
    delete:
      operationId: withdrawToken
      summary: Withdraw a token. Its machines stay. Without the scope withdraw, the permit must have fetched it. This needs a quorum of signers.
      security: [{permit: [withdraw]}, {permit: [tokens]}]
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Key"}}
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The token admits no more machines, and the log has saved that.
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/fleet:
    get:
      operationId: showFleet
      summary: Ask every machine how it is, as `meshlock fleet` does. A permit that is limited to depots may not.
      security: [{permit: [read]}]
      parameters:
        - {name: depot, in: query, schema: {type: string}}
        - {name: all, in: query, description: "Also list the machines that are current and well.", schema: {type: boolean}}
        - {name: cached, in: query, description: "Give the last answers at once, without asking again.", schema: {type: boolean}}
        - $ref: "#/components/parameters/local"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The answers that came in time.
          content: {application/json: {schema: {$ref: "#/components/schemas/Fleet"}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/machines:
    get:
      operationId: listMachines
      summary: List machines, in the order of their identities.
      security: [{permit: [read]}]
      parameters:
        - {name: name, in: query, description: "It may hold the wildcards * and ?.", schema: {type: string}}
        - {name: depot, in: query, schema: {type: string}}
        - {name: owner, in: query, description: "The owner that their tokens named, in any letter case.", schema: {type: string}}
        - {name: tag, in: query, description: "Tags that a machine must all have, with commas between.", schema: {type: string}}
        - name: state
          in: query
          description: By default, machines that have gone are listed only for a whole name.
          schema: {type: string, enum: [trusted, cut-off, blocked, suspended, reinstated, unknown, revoked, left, any]}
        - {name: idle_seconds, in: query, description: "Only those that this signer has asked for in vain for that long. The call then takes a few seconds.", schema: {type: integer, minimum: 1}}
        - {name: after, in: query, description: "The last page's `next`.", schema: {$ref: "#/components/schemas/Key"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 100000, default: 1000}}
        - $ref: "#/components/parameters/local"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Vantage"}]
                required: [machines]
                properties:
                  machines: {$ref: "#/components/schemas/Machines"}
                  unsure: {$ref: "#/components/schemas/Machines", description: "Those that may match too, because blocks were lost."}
                  forgotten: {type: integer, description: "How many more may match, which joined and went in lost blocks."}
                  next: {$ref: "#/components/schemas/Key"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/machines/{machine}:
    get:
      operationId: showMachine
      summary: Show one machine.
      security: [{permit: [read]}]
      parameters:
        - $ref: "#/components/parameters/machine"
        - $ref: "#/components/parameters/local"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The machine.
          content:
            application/json:
              schema:
                allOf: [{$ref: "#/components/schemas/Machine"}, {$ref: "#/components/schemas/Vantage"}]
                properties:
                  doubt: {type: string, description: "Why the name may mean another machine."}
        default: {$ref: "#/components/responses/Failure"}

  /v1/revocations:
    post:
      operationId: revoke
      summary: Revoke machines. Within the signer's budget the denial leaves at once, with no quorum asked.
      security: [{permit: [revoke]}]
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody: {$ref: "#/components/requestBodies/Order"}
      responses:
        "200":
          description: Every machine has gone, and the log has saved that.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
        "202":
          description: The signer may not do this alone. The machines are still in until other signers approve the proposals.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/revocations/{machine}:
    get:
      operationId: showProgress
      summary: Say how far a machine's revocation has come. If it is in force, poll the fleet and wait for the machines to confirm.
      security: [{permit: [revoke]}, {permit: [read]}]
      parameters:
        - $ref: "#/components/parameters/machine"
        - $ref: "#/components/parameters/allow_unreached"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The progress, whether or not every machine confirmed in time.
          content: {application/json: {schema: {$ref: "#/components/schemas/Progress"}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/suspensions:
    post:
      operationId: suspend
      summary: Block machines until they are resumed. Within the signer's budget the denial leaves at once.
      security: [{permit: [suspend]}]
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody: {$ref: "#/components/requestBodies/Order"}
      responses:
        "200":
          description: Every machine is suspended or has gone, and the log has saved that.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
        "202":
          description: The signer may not do this alone. The machines are still in until other signers approve the proposals.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/suspensions/{machine}:
    get:
      operationId: showSuspension
      summary: Say how far a machine's suspension has come, as for a revocation.
      security: [{permit: [suspend]}, {permit: [read]}]
      parameters:
        - $ref: "#/components/parameters/machine"
        - $ref: "#/components/parameters/allow_unreached"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The progress, whether or not every machine confirmed in time.
          content: {application/json: {schema: {$ref: "#/components/schemas/Progress"}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/resumptions:
    post:
      operationId: resume
      summary: Let suspended machines back in. This needs a quorum of signers.
      security: [{permit: [suspend]}]
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody: {$ref: "#/components/requestBodies/Order"}
      responses:
        "200":
          description: No machine is suspended any more, and the log has saved that.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
        "202":
          description: A suspension is not this signer's alone. The machines stay out until other signers approve the proposals.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/reinstatements:
    post:
      operationId: reinstate
      summary: Propose to undo the revocation of machines. This needs a quorum of signers.
      security: [{permit: [suspend]}]
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody: {$ref: "#/components/requestBodies/Order"}
      responses:
        "200":
          description: Every machine is in the roster again.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
        "202":
          description: The machines stay out until other signers approve the proposals.
          content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/rules:
    get:
      operationId: showRules
      summary: Read the tags and access rules. A permit that is limited to depots may not.
      security: [{permit: [read]}]
      parameters:
        - $ref: "#/components/parameters/local"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: Those of the signer's head.
          content: {application/json: {schema: {$ref: "#/components/schemas/Rules"}}}
        default: {$ref: "#/components/responses/Failure"}

  /v1/proposals:
    get:
      operationId: listProposals
      summary: List the proposals that this signer holds. A permit that is limited to depots may not.
      security: [{permit: [read]}]
      parameters:
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: Those that wait for approvals.
          content:
            application/json:
              schema:
                type: object
                required: [proposals]
                properties:
                  proposals: {$ref: "#/components/schemas/Proposals"}
        default: {$ref: "#/components/responses/Failure"}

  /v1/events:
    get:
      operationId: streamEvents
      summary: Read sealed changes, oldest first.
      security: [{permit: [read]}]
      parameters:
        - {name: after, in: query, description: "A height, or the ID of the last event that was read.", schema: {type: string, default: "0"}}
        - {name: follow, in: query, description: "Go on sending events as they are sealed.", schema: {type: boolean}}
        - {name: kind, in: query, description: "Kinds, with commas between.", schema: {type: string}}
        - {name: depot, in: query, schema: {type: string}}
        - {name: machine, in: query, description: "A key or its start, or a name or mesh address, which stands for each of its holders.", schema: {type: string}}
        - $ref: "#/components/parameters/local"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: One event on each line. Empty lines keep a quiet stream open. A stream that fails sends a Failure, and is broken off.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Event"}}}
        default: {$ref: "#/components/responses/Failure"}

components:
  securitySchemes:
    permit: {type: http, scheme: bearer, description: "The secret that `meshlock permit create` prints."}

  parameters:
    machine: {name: machine, in: path, required: true, description: "An identity, name or mesh address.", schema: {type: string}}
    local: {name: local, in: query, description: "Answer from the signer's own head, which may be old, without asking a quorum.", schema: {type: boolean}}
    allow_unreached: {name: allow_unreached, in: query, description: "The percentage of each depot that may give no answer, and may lack the change.", schema: {type: number, minimum: 0, maximum: 100, default: 0}}
    timeout: {name: timeout, in: query, description: "The seconds that each wait may take.", schema: {type: integer, minimum: 1, maximum: 300, default: 10}}

  requestBodies:
    Order:
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [machines]
            properties:
              machines:
                description: Identities, names or mesh addresses. A name or address that an earlier revoked machine had is refused.
                type: array
                minItems: 1
                maxItems: 1000
                items: {type: string}
              reason: {type: string, description: "At most 200 bytes. Every member can read it in the log."}
              actor: {type: string, description: "For whom, in at most 100 bytes. The signer does not verify it."}

  responses:
    Failure:
      description: 400 invalid, 401 unauthenticated, 403 forbidden, 404 not_found, 409 refused or needs_approvals, 500 failed, or 503 unavailable. Repeat after a 503.
      content: {application/json: {schema: {$ref: "#/components/schemas/Failure"}}}

  schemas:
    Key: {type: string, pattern: "^[0-9a-f]{64}$"}
    Time: {type: string, format: date-time}
    Texts: {type: array, items: {type: string}}
    Machines: {type: array, items: {$ref: "#/components/schemas/Machine"}}

    Failure:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [code, message]
          properties:
            code: {type: string, enum: [invalid, unauthenticated, forbidden, not_found, refused, needs_approvals, failed, unavailable]}
            message: {type: string}
            hint: {type: string}
            awaits: {type: string, enum: [blocks, clone_alarms], description: "What the signer lacks, and expects to get by itself."}
            effect:
              description: |
                How far a revocation or suspension had come, if that is known. None: this request did nothing. Signed: no other node is known to have the denial.
                Spreading: machines enforce it as they hear it. Sealed: no majority of replicas has confirmed storing it.
              type: string
              enum: [none, signed, spreading, sealed]

    Permit:
      type: object
      required: [key, label, scopes, expires]
      properties:
        key: {$ref: "#/components/schemas/Key"}
        label: {type: string}
        issuer: {type: string}
        own: {type: boolean}
        acts_here: {type: boolean, description: "This signer is its issuer, or has accepted it."}
        accepted_by: {$ref: "#/components/schemas/Texts", description: "The signers other than its issuer at which it may revoke and suspend."}
        height: {type: integer}
        expires: {$ref: "#/components/schemas/Time"}
        scopes: {type: array, items: {type: string, enum: [tokens, read, revoke, suspend, withdraw]}}
        depots: {$ref: "#/components/schemas/Texts"}
        depot: {type: string, description: "The first of its depots."}
        tags: {$ref: "#/components/schemas/Texts", description: "Those of every token that it fetches."}
        revocations_per_day: {type: integer, description: "It also counts the machines that are suspended or let back in."}
        per_day: {type: integer, description: "The most machines that one UTC day's tokens may admit."}
        spent: {type: integer, description: "How many those of `day` admit."}
        day: {$ref: "#/components/schemas/Time"}
        token_lifetime_ns: {type: integer}

    Token:
      type: object
      required: [id, uses, used, expires, state]
      properties:
        id: {$ref: "#/components/schemas/Key"}
        token: {type: string, description: "The secret that `meshlock join` takes. Only the answer to POST has it."}
        issuer: {type: string}
        owner: {type: string}
        issued_at_height: {type: integer}
        label: {type: string}
        depot: {type: string}
        tags: {$ref: "#/components/schemas/Texts", description: "Those that its machines get."}
        member_for_seconds: {type: integer, description: "Each of its machines is revoked this long after it has joined."}
        ephemeral_seconds: {type: integer, description: "Its machines leave when they stop, and end after this much silence."}
        replaces: {type: string, description: "The machine that is revoked when it is used."}
        uses: {type: integer}
        used: {type: integer}
        expires: {$ref: "#/components/schemas/Time"}
        state: {type: string, enum: [valid, used-up, expired, withdrawn, barred]}

    Rules:
      type: object
      required: [version, mode, file, tags, machines_without_tags]
      properties:
        version: {type: string}
        mode: {type: string, enum: [open, report, enforce]}
        file: {description: "What `meshlock rules set` takes."}
        tags:
          type: array
          items:
            type: object
            required: [name, granters, machines]
            properties:
              name: {type: string}
              granters: {$ref: "#/components/schemas/Texts", description: "The signers that may give it alone."}
              machines: {type: integer}
        machines_without_tags: {type: integer}

    Vantage:
      type: object
      required: [at_height, signers_not_heard]
      properties:
        at_height: {type: integer}
        signers_not_heard: {$ref: "#/components/schemas/Texts", description: "Their unsealed revocations may be unknown here."}
        lock_off: {type: boolean, description: "Machines also accept those that are cut off."}

    Machine:
      type: object
      required: [name, depot, state, mesh_ip, identity]
      properties:
        name: {type: string}
        depot: {type: string}
        state: {type: string, enum: [trusted, cut-off, blocked, suspended, reinstated, unknown, revoked, left]}
        reason: {type: string, description: "A sentence that explains the state. The caller's reason is in `revoked`."}
        mesh_ip: {type: string}
        address: {type: string}
        identity: {$ref: "#/components/schemas/Key"}
        node_key: {$ref: "#/components/schemas/Key"}
        generation: {type: integer}
        slot: {type: integer}
        admitted: {type: integer, description: "A height."}
        voucher: {type: string}
        vouched: {type: integer, description: "A height."}
        tags: {$ref: "#/components/schemas/Texts", description: "Those that it has, or had when it went."}
        owner: {type: string, description: "The one that its token named. Lists leave it out."}
        member_until: {$ref: "#/components/schemas/Time", description: "When the signers revoke it unasked."}
        ephemeral_seconds: {type: integer, description: "It leaves when it stops, and ends after this much silence."}
        last_seen:
          description: What this signer has observed. Only one machine, or a list of the idle, has it.
          type: object
          required: [unheard_seconds, counted_seconds]
          properties:
            at: {$ref: "#/components/schemas/Time"}
            unheard_seconds: {type: integer, description: "For how long the signer has since asked for it in vain."}
            counted_seconds: {type: integer, description: "The part of that in which others of its site answered."}
            site_silent: {type: boolean, description: "No other machine of its site answered, so it may only be cut off."}
        chain: {$ref: "#/components/schemas/Texts"}
        revoked: {$ref: "#/components/schemas/Decision"}
        suspended:
          description: A Decision, whose height is 0 if lost blocks have it.
          type: object
          required: [height, by]
          properties:
            height: {type: integer}
            time: {$ref: "#/components/schemas/Time"}
            by: {$ref: "#/components/schemas/Texts"}
            note: {$ref: "#/components/schemas/Note"}
            cause: {type: string, enum: [idle], description: "Set if nobody commanded it."}
            resumable_by: {type: string, description: "The signer that may resume it alone, or `any signer`, if it may give its tags. Without one, that takes approvals."}
        cut_off: {type: boolean, description: "It has gone, and a stolen signer had vouched for it after its cut-off, so it cannot be reinstated."}
        suspending: {type: boolean, description: "It is blocked only by a suspension that is not sealed yet."}
        reinstatements:
          description: Its earlier revocations, which were undone. Lists leave them out.
          type: array
          items:
            type: object
            properties:
              revoked: {$ref: "#/components/schemas/Decision"}
              reinstated: {$ref: "#/components/schemas/Decision"}

    Decision:
      type: object
      required: [height, by]
      properties:
        height: {type: integer}
        time: {$ref: "#/components/schemas/Time", description: "By the coordinator's clock."}
        by: {$ref: "#/components/schemas/Texts"}
        note: {$ref: "#/components/schemas/Note"}
        cause: {type: string, enum: [time, abandoned], description: "Set if nobody commanded it. `by` then names the voters."}

    Note:
      type: object
      required: [signer, height]
      properties:
        reason: {type: string}
        actor: {type: string}
        permit: {$ref: "#/components/schemas/Key"}
        permit_label: {type: string}
        signer: {type: string, description: "Empty if the change took approvals, since the log does not say who proposed it."}
        height: {type: integer}

    Revocation:
      type: object
      required: [state, machines]
      properties:
        state: {type: string, enum: [revoked, suspended, resumed, reinstated, proposed]}
        machines: {$ref: "#/components/schemas/Machines", description: "Those that this request acted on."}
        already_gone: {$ref: "#/components/schemas/Machines"}
        unchanged: {$ref: "#/components/schemas/Machines", description: "Those that were suspended already, or let in already."}
        receipt:
          type: object
          required: [update, height, head]
          properties:
            update: {$ref: "#/components/schemas/Key"}
            height: {type: integer}
            head: {$ref: "#/components/schemas/Key"}
        proposals: {$ref: "#/components/schemas/Proposals"}
        signers_with_budget: {$ref: "#/components/schemas/Texts", description: "Other signers that could do it alone."}

    Progress:
      type: object
      required: [state, machine]
      properties:
        state: {type: string, enum: [none, proposed, blocked, suspended, revoked, left], description: "Blocked means enforced and not yet sealed."}
        machine: {$ref: "#/components/schemas/Machine"}
        proposals: {$ref: "#/components/schemas/Proposals"}
        enforcement: {$ref: "#/components/schemas/Enforcement"}

    Proposals:
      type: array
      items:
        type: object
        required: [id, approvals_missing]
        properties:
          id: {type: string, description: "What `meshlock approve` takes."}
          summary: {type: string, description: "Its machines, counted by depot."}
          does: {$ref: "#/components/schemas/Texts"}
          approved_by: {$ref: "#/components/schemas/Texts"}
          approvals_missing: {type: integer}
          note: {$ref: "#/components/schemas/Note"}
          problem: {type: string}

    Enforcement:
      type: object
      description: The counts and `complete` cover the whole fleet. The lists have only machines in the permit's depots.
      required: [complete, machines, confirmed, not_reached, "off", unconfirmed, seconds]
      properties:
        complete: {type: boolean, description: "Every machine has confirmed, but for those under `off`."}
        machines: {type: integer}
        confirmed: {type: integer}
        not_reached: {type: integer, description: "The machines that gave no answer, in either list."}
        "off": {$ref: "#/components/schemas/Reports", description: "Machines that were not reached, and that `allow_unreached` accepts or that are shut out themselves. They may be running."}
        unconfirmed: {$ref: "#/components/schemas/Reports"}
        seconds: {type: number}

    Tally:
      type: object
      required: [machines, confirmed, behind, silent, unreached, shut_out, unasked, troubled, mobile, mobile_unanswered]
      properties:
        machines: {type: integer}
        confirmed: {type: integer}
        behind: {type: integer}
        silent: {type: integer}
        unreached: {type: integer}
        shut_out: {type: integer}
        unasked: {type: integer}
        troubled: {type: integer, description: "The machines that report a condition."}
        mobile: {type: integer, description: "The machines that last said that they are away from their depots."}
        mobile_unanswered: {type: integer, description: "Those of them that gave no report."}

    Fleet:
      allOf: [{$ref: "#/components/schemas/Tally"}]
      required: [verified_height, confirmed_height, polled]
      properties:
        verified_height: {type: integer}
        confirmed_height: {type: integer, description: "The height that a confirmed machine has reached."}
        polled: {type: boolean}
        answers_since: {$ref: "#/components/schemas/Time"}
        suspended: {type: integer}
        asking_to_come_back: {$ref: "#/components/schemas/Reports", description: "Machines that were suspended as idle, and run again."}
        reported_conditions: {type: object, additionalProperties: {type: integer}}
        reported_releases: {type: object, additionalProperties: {type: integer}}
        depots:
          type: array
          items:
            allOf: [{$ref: "#/components/schemas/Tally"}]
            properties:
              depot: {type: string}
              short_of_relays: {type: boolean}
        listed: {$ref: "#/components/schemas/Reports"}
        unlisted: {type: integer}
        unsealed_revocations: {type: array, items: {type: object}, description: "Revocations that some nodes enforce and the log lacks."}
        unnamed_holders: {type: integer}
        rules_report_only: {type: boolean}

    Reports:
      type: array
      items:
        type: object
        required: [name, depot, identity, answer]
        properties:
          name: {type: string}
          depot: {type: string}
          identity: {$ref: "#/components/schemas/Key"}
          answer: {type: string, enum: [confirmed, behind, silent, unreached, shut-out, unasked]}
          direct_call: {type: string, enum: [answered, refused, unanswered]}
          refused: {type: string, enum: [cut-off, blocked, reinstated]}
          reported_height: {type: integer}
          reported_conditions: {$ref: "#/components/schemas/Texts"}
          reported_release: {type: string}
          mobile: {type: boolean}

    Event:
      type: object
      required: [id, height, time, kind]
      properties:
        id: {type: string, pattern: "^[0-9]+\\.[0-9]+$", description: "The same on every server."}
        height: {type: integer}
        time: {$ref: "#/components/schemas/Time", description: "By the coordinator's clock."}
        kind: {type: string, examples: [admit, rotate, revoke, suspend, resume, note, leave, re-vouch, cut-off, reinstate, amend, issue-tokens, issue-permit, withdraw-token, authority-change, gap]}
        by: {$ref: "#/components/schemas/Texts"}
        name: {type: string}
        identity: {$ref: "#/components/schemas/Key"}
        mesh_ip: {type: string}
        depot: {type: string}
        token: {$ref: "#/components/schemas/Key", description: "The ID of the token that admitted the machine."}
        note: {$ref: "#/components/schemas/Note"}
        detail: {type: string, description: "What happened, if the kind and the machine do not say it all."}
